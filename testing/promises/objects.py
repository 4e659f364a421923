"""All that the check knows of the objects in the bucket. Only losses and mirrors need it."""

import re
import urllib.parse

ROOT = "/b/db/"
SEAL = 22  # bytes; everything else is larger


def kind(path, size):
    key, seal = path.removeprefix(ROOT), size <= SEAL
    if key.startswith("snapshots/"):
        return "file"
    if key.startswith("logs/"):
        return "log-seal" if seal else "segment"
    if key.startswith("tides/"):
        return "tide-seal" if seal else "tide"
    if re.match(r"copies/\w+/(twins/\d+/)?(tide|seal)-", key):
        return "tide-seal-copy" if seal else "tide-copy"
    if re.match(r"copies/\w+/manifest-", key):
        return "manifest-copy"


def content(path):
    """The same for an object and its copy."""
    if "/tides/" in path or "/copies/" in path:
        return re.search(r"(?<![0-9a-f])\d{12}(?![0-9a-f])", path)[0]
    return path.removesuffix("-twin")


async def listed(store, folder, root=ROOT):
    """The path and size of each object."""
    _, bucket, prefix = (f"{root}{folder}/" if folder else root).split("/", 2)
    found, more = {}, ""
    while True:
        text = (
            await store.call("GET", f"/{bucket}?list-type=2&prefix={prefix}{more}")
        ).body.decode()
        for item in re.findall("<Contents>(.*?)</Contents>", text):
            found[f"/{bucket}/" + re.search("<Key>(.*?)</Key>", item)[1]] = int(
                re.search(r"<Size>(\d+)", item)[1]
            )
        token = re.search("<NextContinuationToken>(.*?)<", text)
        if not token:
            return found
        more = "&continuation-token=" + urllib.parse.quote(token[1])
