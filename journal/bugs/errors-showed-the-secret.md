# An error showed a misplaced cluster secret

An independent tester saw the secret in the errors for `secret_file = "HEX "` and `--secret HEX`, and a token in the root leader's log after `cluster upgrade --daemon TOKEN`.

**Cause.** Only tokens were redacted, and only in errors. The secret had one special case, for a path that is exactly 64 digits.

**Fix.** `redact_credentials` shortens every run of 48 or more hexadecimal digits in an error, and the nodes' log sink redacts tokens. An upgrade refuses a path that looks like either, because the root stores it and the monitor shows it.

**Tests.** `test_misplaced_credential_is_not_printed` and `test_token_as_a_name_is_not_logged_and_a_digest_in_a_key_is_printed`.

**Cost.** A client cannot tell a secret that it does not know from a SHA-256 digest. An error therefore shortens a digest in a path or key too, unless it follows a word and a `-`. The audit log keeps names exactly, so a secret that is used as a cache key stays there.
