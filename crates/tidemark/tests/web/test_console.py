"""The console, in a real browser, against a real cluster."""

import re

import pytest
from fixtures import LIMITED_TOKEN, TOKENS, launch_chromium, op, running_cluster, write
from playwright.sync_api import expect, sync_playwright

expect.set_options(timeout=30_000)


@pytest.fixture(scope="module")
def browser():
    with sync_playwright() as playwright:
        yield launch_chromium(playwright)


@pytest.fixture(scope="module")
def members(tmp_path_factory):
    with running_cluster(tmp_path_factory.mktemp("cluster")) as cluster:
        yield cluster.members


@pytest.fixture
def page(browser):
    """A page that must throw nothing, break no policy, and ask nobody but its own server."""
    page = browser.new_page()
    errors, hosts = [], set()
    page.on("pageerror", errors.append)
    page.on("console", lambda line: "Security Policy" in line.text and errors.append(line.text))
    page.on("request", lambda request: hosts.add(request.url.split("/")[2]))
    yield page
    page.close()
    assert not errors
    assert len(hosts) == 1


def test_it_shows_the_fleet_and_the_bucket(page, members):
    page.goto(members["replica-0"].url)
    expect(page.locator("#health")).to_have_text("Taking writes")
    expect(page.locator(".region h3")).to_have_text(["london", "sydney", "us-east"])
    expect(page.locator(".replica .label")).to_have_text(["replica-1", "replica-2", "replica-0"])
    expect(page.locator(".replica .lag").first).to_have_text(re.compile(r"\d+ tides?"))
    expect(page.locator("#gatherer")).to_have_text(re.compile(r"compactor-\d"))

    write(members["replica-1"], op("incr", "S1", "scans", by=1, table="sized"))
    expect(page.locator("#size")).to_have_text(re.compile(r"^[1-9]"))
    expect(page.locator("#compactor")).to_have_text(re.compile(r"compactor-\d"))
    expect(page.locator("#chart .surface")).to_be_attached()


def test_rows_follow_writes_made_in_another_region(page, members):
    page.goto(members["replica-0"].url)
    expect(page.locator("#no-rows")).to_be_visible()
    sydney, cells = members["replica-2"], page.locator("#rows tr > *")

    markup = "<img src=x onerror=alert(1)>"
    write(sydney, op("set", "S1", "note", value=markup), op("add", "S1", "tags", member="fragile"))
    expect(cells).to_have_text(["S1", markup, "fragile"])
    write(sydney, *[op("incr", "S1", "scans", by=2**63 - 1)] * 3)
    expect(cells).to_have_text(["S1", markup, str(3 * (2**63 - 1)), "fragile"])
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
