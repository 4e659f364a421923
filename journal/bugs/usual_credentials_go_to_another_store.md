# Another store was sent the home's session token

**How it showed.** A mirror was given only an endpoint. Each request to it had the home's session token. Separately, a 307 to another server was followed with no signature, so nothing was saved, but with S3 Express's token, a customer's key for encryption, or Azure's shared access signature.

**Cause.** The endpoint and the credentials were overridden separately. A request was signed once, before any redirect, and only two headers were removed.

**Fix.** One function says who runs an address: a cloud's storage service, or else that origin. A secret goes to no other operator. A place that would inherit one is refused, with the variable to set, and such a redirect is an error that names it.
A lasting S3 key is no such secret, since its signature covers the host. It is inherited, and a redirected request is signed again.

**Tests.** `no_usual_secret_is_sent_to_the_endpoint_of_another_store`, `secrets_go_only_to_the_same_store`, and `testing/known-bugs/fixed/redirected_request_loses_its_signature.py`.

**Cost.** Places that shared temporary credentials across two self-hosted stores must now name them.

**Found by** an independent test of the stores.
