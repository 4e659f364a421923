"""The console marks what it leaves out, and what it does not know."""

import re
import time

import pytest
from fixtures import INDEX_FLAGS, op, running_cluster, write
from playwright.sync_api import expect

expect.set_options(timeout=30_000)

UNKNOWN = "\N{EN DASH}"


def test_fields_and_members_are_shown_or_counted(page, members):
    replica = members["replica-0"]

    def grow(fields, tags):
        ops = [op("set", "S1", f"f{n:03}", value=n, table="wide") for n in range(fields)]
        ops += [op("add", "S1", "tags", member=f"m{n:02}", table="wide") for n in range(tags)]
        write(replica, *ops)

    grow(25, 25)
    page.goto(replica.url + "/#table=wide")
    expect(page.locator("#columns th")).to_have_count(1 + 26)
    expect(page.locator(".member")).to_have_count(25)
    expect(page.locator("#cut")).to_be_hidden()
    assert page.locator(".members").evaluate("it => it.scrollWidth <= it.clientWidth")
    grow(25, 42)
    expect(page.locator(".members")).to_contain_text("m29and 12 more")
    grow(106, 0)
    expect(page.locator("#cut")).to_contain_text("7 more fields")


@pytest.mark.parametrize("width", [360, 1280])
def test_names_that_differ_look_different(page, members, width):
    replica, long = members["replica-0"], "customers/acme/" * 20
    keys = ["a", "a ", "a\u00a0", "a\nb", "a b", "a  b", '"a "', long + "1", long + "2"]
    write(replica, *(op("set", key, "n", value="", table="alike") for key in keys))
    write(replica, op("incr", "a", "n", by=1, table="alike"))
    page.set_viewport_size({"width": width, "height": 2000})
    page.goto(replica.url + "/#table=alike")
    cells = page.locator("#rows th")
    expect(cells).to_have_count(len(keys))
    assert len(set(cells.all_inner_texts())) == len(keys)
    assert all(cells.evaluate_all("all => all.map((it) => it.scrollWidth <= it.clientWidth)"))
    expect(page.locator("#columns th")).to_have_text(["key", "n (register)", "n (counter)"])
    expect(page.locator("#rows td").first).to_have_text('""')


def test_a_new_question_keeps_nothing_of_the_last_answer(page, members):
    replica = members["replica-0"]
    write(replica, *(op("set", "L1", it, value=1, table="loads") for it in ("depot", "kg")))
    page.goto(replica.url + "/#table=loads&index=by_depot")
    expect(page.locator("#live")).to_have_text("1 row in all.")
    page.route("**/v1/query?*", lambda route: None)
    page.get_by_label("Equals", exact=True).fill("2")
    page.keyboard.press("Enter")
    assert page.inner_text("#live") == "Loading…"
    assert page.locator("#rows tr").count() == 0
    page.unroute_all(behavior="ignoreErrors")


def test_figures_that_the_metrics_do_not_give_are_marked(page, members):
    def scrape(route):
        writes = page.evaluate("performance.now()")
        series = {"count": writes, 'bucket{le="5"}': 0, 'bucket{le="+Inf"}': writes}
        route.fulfill(
            body="".join(f"tidemark_visible_seconds_{it} {series[it]}\n" for it in series)
        )

    page.route("**/metrics", lambda route: route.fulfill(status=403))
    page.goto(members["replica-0"].url)
    expect(page.locator("#writes-note")).to_have_text("/metrics is not available")
    expect(page.locator(".region .writes")).to_have_text(["Its writes are not known"] * 3)
    page.route("**/metrics", scrape)
    expect(page.locator("#visible")).to_have_text("over 5,000 ms")
    page.unroute_all(behavior="ignoreErrors")


def test_a_replica_that_died_before_anyone_looked_is_silent_since_then(page, tmp_path):
    with running_cluster(tmp_path, replicas=2) as cluster:
        write(cluster.members["replica-1"], op("set", "S1", "status", value="booked"))
        cluster.kill(1)
        killed_at = time.monotonic()
        time.sleep(25)
        page.goto(cluster.urls[0])
        expect(page.locator(".replica.silent .label")).to_have_text("replica-1")
        shown = re.fullmatch(r"silent (\d+) s", page.inner_text(".silent .lag"))
        assert abs(int(shown[1]) - (time.monotonic() - killed_at)) < 12


def test_a_replica_that_is_cut_off_says_what_it_does_not_know(page, tmp_path):
    with running_cluster(tmp_path, replicas=2, flags=INDEX_FLAGS) as cluster:
        replica, lags = cluster.members["replica-0"], page.locator(".replica .lag")
        write(replica, *(op("set", "L1", it, value=1, table="loads") for it in ("depot", "kg")))
        page.goto(replica.url + "/#table=loads&index=by_depot")
        expect(lags).to_have_text([re.compile(r"^[\d,]+ ms$")] * 2)
        cluster.cut(0)
        expect(lags).to_have_text([UNKNOWN] * 2)
        expect(page.locator("#fleet-note")).to_be_visible()
        expect(page.locator("#writes")).to_have_text(UNKNOWN)
        expect(page.locator("#live.warning")).to_contain_text("may be out of date")
        cluster.heal()
        expect(lags).to_have_text([re.compile(r"^[\d,]+ ms$")] * 2)
        expect(page.locator("#live")).to_have_text("1 row in all.")


def test_a_replica_that_is_cut_off_shows_the_rows_that_it_has(page, tmp_path):
    with running_cluster(tmp_path, replicas=1, flags=INDEX_FLAGS) as cluster:
        write(cluster.members["replica-0"], op("set", "S1", "status", value="booked"))
        page.goto(cluster.urls[0] + "/#table=none")
        cluster.cut(0)
        expect(page.locator("#fleet-note")).to_be_visible()
        page.goto(cluster.urls[0] + "/#table=shipments")
        expect(page.locator("#live.warning")).to_contain_text("may be out of date")
        page.reload()
        expect(page.locator("#live.warning")).to_contain_text("may be out of date")
        expect(page.locator("#rows")).to_contain_text("booked")
        cluster.heal()
        expect(page.locator("#live")).to_contain_text("Changes appear")


def test_a_dead_compactor_is_not_said_to_be_compacting(page, tmp_path):
    with running_cluster(tmp_path, replicas=1) as cluster:
        write(cluster.members["replica-0"], op("set", "S1", "status", value="booked"))
        page.goto(cluster.urls[0])
        expect(page.locator("#compactor")).to_have_text(re.compile(r"compactor-\d"))
        for name in "compactor-0", "compactor-1":
            cluster.members[name].kill()
        expect(page.locator("#gatherer")).to_have_text("replica-0")
        expect(page.locator("#compactor")).not_to_contain_text("compactor-")


def test_a_time_that_is_known_only_roughly_is_shown_as_a_range(page, members):
    def scrape(route):
        writes = page.evaluate("performance.now()")
        counts = {'_count{from_region="london"}': writes}
        for bound, share in {"30": 0, "120": 1, "+Inf": 1}.items():
            counts[f'_bucket{{from_region="london",le="{bound}"}}'] = share * writes
        route.fulfill(body="".join(f"tidemark_visible_seconds{it} {counts[it]}\n" for it in counts))

    page.route("**/metrics", scrape)
    page.goto(members["replica-0"].url)
    expect(page.locator("#visible")).to_have_text("30 s to 2 min")
    page.unroute_all(behavior="ignoreErrors")
