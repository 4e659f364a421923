"""`deploy/policies/kms.json` allows nothing for a directory bucket of S3 Express One Zone.

Promise: "If the bucket has a KMS key, give every role `kms.json` beside its own policy"
(docs/stores.md).

Cause: the policy's condition wants the encryption context `arn:aws:s3:::BUCKET`. For a directory
bucket the context is that bucket's ARN, which has the form that `s3-express.json` uses. See the
header `x-amz-server-side-encryption-context` in
https://docs.aws.amazon.com/AmazonS3/latest/API/API_CreateSession.html Its condition
`kms:ViaService` may need `s3express` too, which this script does not judge.

This only reads the policies. It was not tried on AWS. CONTROL=1 asks about an ordinary bucket.
"""

import json
import os
from fnmatch import fnmatchcase

from launcher import ROOT
from rig import premise, verdict

arn = (
    "arn:aws:s3:::BUCKET"
    if os.environ.get("CONTROL")
    else "arn:aws:s3express:REGION:ACCOUNT:bucket/BUCKET"
)
statements = [
    it
    for path in (ROOT / "deploy/policies").glob("*.json")
    for it in json.loads(path.read_text())["Statement"]
]
of_kms = premise(
    [it for it in statements if "kms:GenerateDataKey" in it["Action"]], "a policy has the key"
)
contexts = [
    it.get("Condition", {}).get("StringLike", {}).get("kms:EncryptionContext:aws:s3:arn", ["*"])
    for it in of_kms
]
is_allowed = any(fnmatchcase(arn, pattern) for patterns in contexts for pattern in patterns)
verdict(not is_allowed, f"a policy lets {arn} use its key: {is_allowed}")
