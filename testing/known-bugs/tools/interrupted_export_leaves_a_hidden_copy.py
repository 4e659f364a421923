"""Each `export --to FILE` that is stopped by Ctrl-C or SIGTERM leaves a hidden
`.FILE.xxxxxx.partial`.

It has all the rows written until then, and no later export removes it. So a backup job that times
out fills its disk with files that `ls` and `rm *` pass over.

docs/files.md: "A file appears only once it is complete." It warns of leftovers only in a bucket.

Cause: `NewFile::create` in crates/admin/src/user_file/mod.rs uses a named temporary file that only
`Drop` removes, and the command handles no signal.
"""

import os
import signal
import subprocess
import time

from rig import DATABASE_URL, Rig, premise, verdict

rig = Rig(latency="none", limit=90)
rig.init()
file, folder = rig.folder / "rows.csv", rig.folder / "backups"
file.write_text("id,kg\n" + "".join(f"S{it},{it}\n" for it in range(1_000_000)))
rig.cli("import", "--format=csv", "--table=t", "--key=id", "--memory=128MiB", file, check=True)
folder.mkdir()
flags = "--table=t", "--format=parquet", f"--to={folder / 't.parquet'}"
began = time.monotonic()
rig.cli("export", *flags, check=True)
took = time.monotonic() - began
for how in [] if os.environ.get("CONTROL") else [signal.SIGINT, signal.SIGTERM]:
    export = subprocess.Popen(
        [rig.program, "export", "--bucket", DATABASE_URL, *flags],
        env=rig.environment(),
        preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
    )
    time.sleep(took / 4)
    export.send_signal(how)
    premise(export.wait(30) != 0, "the export is interrupted")
rig.cli("export", *flags, check=True)
left = sorted(set(os.listdir(folder)) - {"t.parquet"})
verdict(bool(left), f"{len(left)} partial files are left after a later export: {left}")
