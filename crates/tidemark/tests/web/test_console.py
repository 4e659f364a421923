"""The console, in a real browser, against a real cluster."""

import json
import os
import re
import signal

from cluster import REGIONS, send, wait_until
from fixtures import INDEX_FLAGS, LIMITED_TOKEN, TOKENS, op, running_cluster, running_dev, write
from playwright.sync_api import expect

expect.set_options(timeout=30_000)

MARKUP = "<img src=x onerror=alert(1)>"


def test_it_shows_the_fleet_and_the_bucket(page, members):
    page.goto(members["replica-0"].url)
    expect(page.locator("#health")).to_have_text("Taking writes")
    expect(page.locator(".region h3")).to_have_text(["london", "sydney", "us-east"])
    expect(page.locator(".replica .label")).to_have_text(["replica-1", "replica-2", "replica-0"])
    expect(page.locator(".replica .lag")).to_have_text([re.compile(r"^[\d,]+ ms$")] * 3)
    expect(page.locator(".late, .silent")).to_have_count(0)
    expect(page.locator(".bucket .state")).to_have_text(re.compile(r"answers in [\d,]+ ms"))
    expect(page.locator("#spare")).to_contain_text("none can be lost")
    expect(page.locator("#gatherer")).to_have_text(re.compile(r"compactor-\d"))

    write(members["replica-1"], op("incr", "S1", "scans", by=1, table="sized"))
    expect(page.locator("#size")).to_have_text(re.compile(r"^[1-9]"))
    expect(page.locator("#compactor")).to_have_text(re.compile(r"compactor-\d"))
    expect(page.locator("#chart .surface")).to_be_attached()
    expect(page.locator("#writes")).to_have_text(re.compile("[1-9]"))
    expect(page.locator("#visible")).to_have_text(re.compile(r"[\d,]+ ms"))
    expect(page.locator(".region .writes").first).to_contain_text("writes a second")
    expect(page.locator("#cost")).to_have_text(re.compile(r"\$.*[1-9]"))


def test_rates_and_quantiles_follow_the_metrics(page, members):
    def scrape(route):
        seconds = page.evaluate("performance.now()") / 1000
        rates = {'store_dollars_total{kind="put"}': 0.001}
        rates['visible_seconds_count{from_region="london"}'] = 1000
        for bound, rate in {"0.2": 0, "0.4": 800, "0.6": 1000, "+Inf": 1000}.items():
            rates[f'visible_seconds_bucket{{from_region="london",le="{bound}"}}'] = rate
        route.fulfill(body="".join(f"tidemark_{it} {rates[it] * seconds}\n" for it in rates))

    page.route("**/metrics", scrape)
    page.goto(members["replica-0"].url)
    expect(page.locator("#visible")).to_have_text("590 ms")
    expect(page.locator("#visible-note")).to_have_text("median 325 ms")
    expect(page.locator("#writes")).to_have_text(re.compile(r"^(9\d|1,0\d)\d$"))
    expect(page.locator("#cost")).to_have_text(re.compile(r"^\$8\d\.\d\d$"))
    page.unroute_all(behavior="ignoreErrors")


def test_the_size_is_that_of_the_whole_bucket(page, tmp_path):
    with running_cluster(tmp_path, replicas=1) as cluster:
        replica = cluster.members["replica-0"]
        write(
            replica, *(op("set", f"S{n}", "f", value=os.urandom(25_000).hex()) for n in range(60))
        )
        page.goto(replica.url + "/#table=none")

        def is_right():
            real = json.loads(send("GET", cluster.members["store"].url + "/_store/stats"))["bytes"]
            shown = re.fullmatch(r"(.*) MiB", page.inner_text("#size"))
            return shown is not None and abs(float(shown[1]) * 2**20 / real - 1) < 0.05

        wait_until(is_right)


def test_it_says_whether_a_quorum_can_lose_a_bucket(page, tmp_path):
    with running_dev(tmp_path, "--quorum") as members:
        page.goto(members["replica-0"].url)
        expect(page.locator(".bucket h3")).to_have_text(["us-east", "london", "sydney"])
        expect(page.locator("#spare")).to_contain_text("Any one bucket can be lost")
        expect(page.locator("#size-note")).to_contain_text("in 3 buckets")
        os.kill(members["store-sydney"].pid, signal.SIGKILL)
        expect(page.locator("#size-note")).to_contain_text("in 2 buckets of 3")
        expect(page.locator(".bucket.failing h3")).to_have_text(["sydney"])
        expect(page.locator("#spare")).to_have_text("No more buckets can be lost.")
        expect(page.locator("#health")).to_have_text("Taking writes")
        os.kill(members["store-london"].pid, signal.SIGKILL)
        expect(page.locator("#spare")).to_contain_text("Too few buckets answer")


def test_a_replica_asks_only_the_mirror_that_it_uses(page, tmp_path):
    """Only its start checks every place."""
    with running_dev(tmp_path) as members:

        def requests_to_sydney():
            stats = json.loads(send("GET", members["store-sydney"].url + "/_store/stats"))
            return stats["clients"]["replica-1"]["requests"]

        at_start = requests_to_sydney()
        assert at_start["put"] == at_start["delete"] == 0
        page.goto(members["replica-1"].url)
        expect(page.locator(".bucket")).to_contain_text(["answers", "answers", "does not use"])
        expect(page.locator("#size-note")).to_contain_text("in 2 buckets of 3")
        assert requests_to_sydney() == at_start


def test_it_warns_of_a_mirror_that_is_lost(page, tmp_path):
    with running_dev(tmp_path) as members:
        page.goto(members["replica-1"].url)
        expect(page.locator("#spare")).to_contain_text("A mirror can be lost")
        os.kill(members["store-london"].pid, signal.SIGKILL)
        expect(page.locator("#spare.warning")).to_contain_text("A mirror is failing")


def test_a_replica_beside_the_home_does_not_vouch_for_the_mirrors(page, tmp_path):
    with running_dev(tmp_path) as members:
        page.goto(members["replica-0"].url)
        expect(page.locator("#spare")).to_contain_text("cannot tell how they are")


def test_among_a_thousand_replicas_it_names_those_that_are_behind(page, members):
    """The answers of a real replica get further logs."""

    def answer_with(logs):
        return lambda route: route.fulfill(json=route.fetch().json() | {"logs": logs})

    logs = [{"log": n, "name": f"app-{n}", "region": REGIONS[n % 3]} for n in range(1000)]
    lags = [{"log": n, "lag_ms": 300 + n % 50, "silent_ms": 9000} for n in range(1000)]
    logs[700]["name"], lags[700]["silent_ms"], lags[403]["lag_ms"] = MARKUP, 40_000, 4200
    page.route("**/v1/status?*", answer_with(logs))
    page.route("**/v1/overview?*", answer_with(lags))
    page.goto(members["replica-0"].url)
    london = page.locator(".region").first
    expect(london).to_contain_text("333 replicas, 2 behind")
    expect(london.locator(".replica")).to_contain_text([f"{MARKUP}silent 40 s", "app-4034,200 ms"])
    expect(page.locator(".dot")).to_have_count(1000)
    assert page.locator("#fleet").bounding_box()["height"] < page.viewport_size["height"]

    page.get_by_label("Find a replica").fill("APP-998")
    expect(page.locator(".replica")).to_have_text(["app-998348 ms"])
    page.unroute_all(behavior="ignoreErrors")


def test_it_lists_the_tables_and_runs_queries(page, members):
    def load(key, depot, kg):
        fields = {"depot": depot, "kg": kg}
        return [op("set", key, field, value=fields[field], table="loads") for field in fields]

    replica, shown, keys = (
        members["replica-0"],
        page.locator("#rows th"),
        "ZYXWVUTSRQPONMLKJIHGFEDCB",
    )
    write(replica, *(it for kg, key in enumerate(keys) for it in load(key, "SYD", kg)))
    write(replica, *load(MARKUP, "Perth, WA", 2**60 + 1), *load("lighter", "Perth, WA", 2**60))
    page.goto(replica.url)
    page.get_by_role("link", name="loads").click()
    page.get_by_role("link", name="by_depot: depot, kg").click()

    def ask(label, text):
        page.get_by_label(label, exact=True).fill(text)
        page.keyboard.press("Enter")

    ask("Equals", "SYD")
    expect(shown).to_have_text(list(keys[:20]))
    expect(page.locator("#live")).to_have_text("25 rows in all.")
    page.get_by_role("button", name="Next").click()
    expect(shown).to_have_text(list(keys[20:]))

    ask("Equals", f'"Perth, WA", {2**60 + 1}')
    expect(page.locator("#rows tr > *")).to_have_text([MARKUP, "Perth, WA", str(2**60 + 1)])
    ask("Equals", "SYD, 1, 2")
    expect(page.locator("#live.warning")).to_be_visible()

    for label, text in {"Equals": "SYD", "From": "9", "Below": "11"}.items():
        ask(label, text)
    expect(shown).to_have_text(["Q", "P"])
    page.reload()
    write(replica, *load("A", "SYD", 9.5))
    expect(shown).to_have_text(["Q", "A", "P"])


def test_rows_follow_writes_made_in_another_region(page, members):
    page.goto(members["replica-0"].url + "/#table=shipments")
    expect(page.locator("#no-rows")).to_be_visible()
    sydney, cells = members["replica-2"], page.locator("#rows tr > *")

    write(sydney, op("set", "S1", "note", value=MARKUP), op("add", "S1", "tags", member="fragile"))
    expect(cells).to_have_text(["S1", MARKUP, "fragile"])
    write(sydney, *[op("incr", "S1", "scans", by=2**63 - 1)] * 3)
    expect(cells).to_have_text(["S1", MARKUP, str(3 * (2**63 - 1)), "fragile"])
    write(sydney, op("delete", "S1"))
    expect(page.locator("#no-rows")).to_be_visible()


def test_a_row_that_is_too_large_is_named(page, members):
    replica, cells = members["replica-0"], page.locator("#rows tr > *")
    write(replica, op("set", "hub", "name", value="SYD", table="huge"))
    page.goto(replica.url + "/#table=huge")
    expect(cells).to_have_text(["hub", "SYD"])
    for n in range(23):
        fields = (f"f{n}-{i}" for i in range(50))
        write(replica, *(op("set", "hub", it, value="x" * 60_000, table="huge") for it in fields))
    expect(cells).to_have_text(["hub", "too large to show"])
    page.reload()
    expect(cells).to_have_text(["hub", "too large to show"])


def test_a_large_table_is_paged_and_stays_live(page, members):
    replica, keys = members["replica-0"], [f"P{number:02}" for number in range(30)]
    write(replica, *(op("set", key, "port", value="Botany", table="paged") for key in keys))
    page.goto(replica.url)
    page.get_by_label("Table").fill("paged")
    page.get_by_role("button", name="Show").click()
    shown = page.locator("#rows th")
    expect(shown).to_have_text(keys[:20])

    write(replica, op("delete", "P03", table="paged"))
    expect(shown).to_have_text(keys[:3] + keys[4:21])
    page.get_by_role("button", name="Next").click()
    expect(shown).to_have_text(keys[21:])

    page.get_by_label("Key prefix").fill("P1")
    page.keyboard.press("Enter")
    expect(shown).to_have_text(keys[10:20])
    page.get_by_label("Table").fill("no good")
    page.keyboard.press("Enter")
    expect(page.locator("#live")).to_contain_text("a table name must be")


def test_a_table_that_shrinks_to_one_page_as_it_is_opened_stays_live(page, members):
    replica, keys = members["replica-0"], [f"P{number:02}" for number in range(21)]
    write(replica, *(op("set", key, "port", value="Botany", table="edge") for key in keys))

    def shrink(route):
        write(replica, op("delete", "P20", table="edge"))
        route.continue_()

    page.route("**/edge/watch?*", shrink, times=1)
    page.goto(replica.url + "/#table=edge")
    expect(page.locator("#rows th")).to_have_text(keys[:20])
    write(replica, op("set", "A", "port", value="Botany", table="edge"))
    expect(page.locator("#rows th")).to_have_text(["A", *keys[:19]])


def test_a_watch_that_goes_silent_is_replaced(page, members):
    page.add_init_script("""
        const original = fetch;
        let pieces = 0;
        window.fetch = async (url, options) => {
          const answer = await original(url, options);
          if (!url.includes("quiet/watch") || pieces > 0) return answer;
          const transform = (piece, stream) => pieces++ === 0 && stream.enqueue(piece);
          return new Response(answer.body.pipeThrough(new TransformStream({ transform })));
        };
    """)
    replica = members["replica-0"]
    page.goto(replica.url + "/#table=quiet")
    expect(page.locator("#no-rows")).to_be_visible()
    write(replica, op("set", "S1", "port", value="Botany", table="quiet"))
    expect(page.locator("#rows th")).to_have_text(["S1"])


def test_a_read_that_is_never_answered_is_sent_again(page, members):
    page.add_init_script("""
        const original = fetch;
        let reads = 0;
        const isLost = (url) => url.includes("unanswered/rows") && reads++ === 0;
        window.fetch = (url, options) =>
            isLost(url) ? new Promise(() => {}) : original(url, options);
    """)
    replica = members["replica-0"]
    write(replica, op("set", "S1", "port", value="Botany", table="unanswered"))
    page.goto(replica.url + "/#table=unanswered")
    expect(page.locator("#rows th")).to_have_text(["S1"])


def test_a_compactor_has_a_console_too(page, members):
    page.goto(members["compactor-0"].url)
    expect(page.locator("#health")).to_have_text(re.compile("At work|Standing by"))
    expect(page.locator("#browser")).to_be_hidden()


def test_it_shows_an_alarm(page, tmp_path):
    with running_cluster(tmp_path, replicas=1) as cluster:
        members = cluster.members
        page.goto(members["replica-0"].url)
        expect(page.locator("#health")).to_have_text("Taking writes")
        expect(page.locator("#alarm")).to_be_hidden()
        # Without its compactors, nothing writes the manifest again.
        for name in ["compactor-0", "compactor-1"]:
            members[name].process.kill()
        cluster.overwrite("manifest", b"not a manifest")
        expect(page.locator("#alarm")).to_contain_text("manifest is corrupt")


def test_it_asks_for_a_token_and_tells_of_trouble(page, tmp_path):
    with running_cluster(tmp_path, replicas=2, tokens=True) as cluster:
        members = cluster.members
        page.goto(members["replica-0"].url)
        page.get_by_label("Token").fill("a guess")
        page.keyboard.press("Enter")
        expect(page.locator("#refusal")).to_contain_text("does not know that token")
        page.get_by_label("Token").fill(TOKENS["read"])
        page.keyboard.press("Enter")
        expect(page.locator("#no-rows")).to_be_visible()
        write(members["replica-1"], op("set", "S1", "status", value="booked"))
        expect(page.locator("#rows tr > *")).to_have_text(["S1", "booked"])

        members["replica-1"].process.kill()
        expect(page.locator(".replica.silent .label")).to_have_text("replica-1")
        members["replica-0"].process.kill()
        expect(page.locator("#health")).to_have_text("Not answering")


def test_a_limited_token_sees_its_rows_and_nothing_of_the_fleet(page, tmp_path):
    with running_cluster(tmp_path, replicas=1, tokens=True) as cluster:
        replica = cluster.members["replica-0"]
        write(replica, *(op("set", key, "status", value="booked") for key in ("acme/1", "other/1")))
        page.goto(replica.url)
        page.get_by_label("Token").fill(LIMITED_TOKEN)
        page.keyboard.press("Enter")
        expect(page.locator("#live")).to_contain_text("start with `acme/`")
        page.get_by_label("Key prefix").fill("acme/")
        page.keyboard.press("Enter")
        expect(page.locator("#rows tr > *")).to_have_text(["acme/1", "booked"])
        expect(page.locator("#fleet")).to_be_hidden()
        assert "other/1" not in page.content()
        assert "compactor-" not in page.inner_text("body")


def test_a_token_that_is_narrowed_loses_what_it_has_seen(page, tmp_path):
    with running_cluster(tmp_path, replicas=1, tokens=True, flags=INDEX_FLAGS) as cluster:
        replica = cluster.members["replica-0"]
        write(replica, op("set", "other/1", "pay", value=1, table="wages"))
        for key in ["acme/1", "other/1"]:
            write(replica, *(op("set", key, it, value=1, table="loads") for it in ("depot", "kg")))
        page.goto(replica.url + "/#table=loads&index=by_depot")
        page.get_by_label("Token").fill(TOKENS["read"])
        page.keyboard.press("Enter")
        expect(page.locator("#rows th")).to_have_text(["acme/1", "other/1"])
        expect(page.locator("#tables a")).to_have_text(["loads", "wages"])
        expect(page.locator("#chart .surface")).to_be_attached()

        (tmp_path / "tokens").write_text(f"read {TOKENS['read']} prefix=acme/")
        replica.process.send_signal(signal.SIGHUP)
        expect(page.locator("#health")).to_have_text("Limited token")
        expect(page.locator("#live")).to_have_text("1 row in all.")
        expect(page.locator("#tables a")).to_have_text(["loads"])
        for secret in ["other/1", "wages", "replica-0", ">compactor-", "us-east", "depot, kg"]:
            assert secret not in page.content()
        stored = page.evaluate("Object.keys({...sessionStorage, ...localStorage})")
        assert stored == ["tidemark-token"]
