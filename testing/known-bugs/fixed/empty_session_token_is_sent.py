"""With lasting keys and `AWS_SESSION_TOKEN=` set to nothing, every request has an empty token.

Promise: the credentials come from the cloud's usual variables (docs/stores.md, docs/files.md).
Amazon's clients take an empty token for none, because Compose files and CI jobs pass such variables
on: https://github.com/awslabs/aws-sdk-rust/issues/316 ,
https://github.com/aws/aws-sdk-java-v2/pull/2633 Those reports show AWS refusing the empty header.
Whether S3 itself does so was not seen, so this script judges only that the header is sent.

Cause: `Variables::among` (crates/bucket/src/client/variables.rs) drops the empty values of a
place's own variables, but not those of the usual ones, and `Second::new` in signer.rs signs
whatever token it gets.

CONTROL=1 leaves the variable unset.
"""

import os

from proxy import Proxy
from rig import Rig, premise, verdict

tokens = []


def serve(request, forward):
    tokens.append(request.headers.get("x-amz-security-token"))
    return forward()


rig = Rig("none", limit=60)
rig.init()
rig.variables |= Proxy(rig, serve).env
rig.cli("status", variables={} if os.environ.get("CONTROL") else {"AWS_SESSION_TOKEN": ""})
premise(tokens, "the command asks the store")
verdict(
    "" in tokens, f"{tokens.count('')} of {len(tokens)} requests have an empty x-amz-security-token"
)
