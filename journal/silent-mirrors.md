# Silence is not permission

## The problem

A forced promotion happens while the home is away, so it leaves no trace there. Only the promoted mirror shows it.
A start asked each mirror for 3 s and then went on, and it never asked again after a 403. The manual even gave each replica access to only its own region's mirror.
An independent test promoted London, let the home return, and started a replica that London answered with 403. It still saved writes into the old database over a minute later.

## The rule

A start needs an answer from every mirror (M12). These all count as no answer: silence, any error, missing credentials, and a manifest that cannot be decoded in a bucket that does not show the database's objects, as with a gateway's page.
A missing manifest counts as none if the process has asked at its usual, self-chosen endpoint, since a process that lacks the mirror's variables sees just that.

A mirror that must answer gets 10 s in place of 3, or a slow one would prevent every start. A healthy start sends the same requests as before.

## How an operator overrules it

| Option | For | Against |
|---|---|---|
| A flag on each process | Exact, and the only help for one cut link | A whole fleet's settings must change, and change back |
| A new record in the home: "London is down, and was not promoted" | One command | It must end when the mirror returns, and the home may be away just then. It is then wrong at the worst moment. It needs an object, a command and a rule for its end. |
| The same with an expiry | Bounds that | Trusts a clock, and ends in the middle of a long outage |
| `places set` without the mirror | One command that exists. The home's list is the record, and waiting servers read it again. | The operator must add the mirror again |

The first and the last were built. A mirror that is added again keeps its files.

Commands that only read print a warning, because `status` and backups are needed most during an outage.
So does `import`: it works only on a database that has never run, and no mirror of such a database is promoted unless an operator says that nothing was imported.

## Processes that were running

The rule for starts does nothing for a process that outlives the home's outage. Two things stop it now (M15).

- It already asked the mirrors every 2 s while the home was silent, to learn of a quorum. It now exits if one has become the home of another database.
- The new home's compactors try every 2 s to give the old home the frozen manifest of a planned promotion. That reuses the exit of all processes, the refusal of starts, and the undo.
  A marker beside the manifest was the other option, but every process would have had to poll it.

The cost is one GET at the start of a compactor whose home has moved, and one every 2 s while the old home is away. Deleting `copies/DB/predecessor` and restarting the compactors ends those.

## What is left

- An old process that reaches the old home but not the promoted mirror saves writes there until it reads the frozen manifest, which it does every 6 s. To it, that looks like the failure of a mirror, which must delay no write.
- A quorum must start while one place is silent. So if its last place was promoted by force, and the other two return while that one is silent, a server starts on them. It exits when the third answers, now also after a 403.

Both follow an operator's `--accept-loss`, and the writes stay in the old buckets. Second reading: both are described rightly.

### Why no rule fixes this

Take two runs. In the first, the home's region is cut off from every mirror, and nobody promotes. In the second, the cut is the same, and an operator promotes a mirror by force.
The old processes send the same requests and get the same answers in both, since nothing crosses the cut. So they save a write in both runs or in neither.
The manual promises that they save it in the first: no failure of a mirror delays a write. And the promotion must end without an answer from the home, or it is not forced.

So one of three promises must go:

| Give up | What that is | Why not |
|---|---|---|
| Saving without the mirrors | Writers hold a lease from a mirror, and the promotion waits for its end. | The mirror is then a voter. With one mirror, the loss of either region stops all writes. With two, it is a quorum, which exists. |
| Promoting without the home | A planned promotion | It exists, and loses nothing. |
| That a save in the old database is in the new one | `--accept-loss` | This is the choice. The writes stay in the old bucket. |

The same holds for a quorum's last place. A quorum starts and saves while that place is silent, and its promotion waits for neither of the others.

### Third reading

Someone who had written neither the code nor the argument has checked it against both. It holds, so the case has moved to [the limits](../docs/fault-model.md#limits).

- The known issue was about old buckets that *return*, and the argument about a cut. One might think that a process could wait for a mirror after an outage of its home. But the run in which the home returns while a mirror is down must save too, and looks the same.
- A lease that the promotion waits for is the only fence that needs no answer from the home. It makes every write depend on a mirror, so it is a quorum by another name.
- The argument does not cover the 6 s between the closing of the old home and an old process's next read of the manifest. Seals in the old logs would end that at once. They would only shorten the window, since the new compactors may be cut off from the old home for any time.
- Only a home is closed (M15). A quorum's old places are not, and their processes stop only once the promoted place answers them. The manual now says so.

## A home that went back under an earlier release

The known issues said that such a home "is refused until `keep` has passed". The release before last let mirrors follow the home back, and left the lost history's tides in them until the next sweep.
Those tides hold saved writes that the home lacks, so the refusal is M7 at work. Its message gives both ways on, and the line was removed.
