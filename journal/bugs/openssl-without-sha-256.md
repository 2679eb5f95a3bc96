# Programs aborted if OpenSSL provided no SHA-256

**Found by** an independent tester, from public reports of an `openssl.cnf` that activates only the legacy provider.

**Cause.** A failed HMAC was taken for a violated invariant.

**Fix.** A client checks it when it loads its configuration, and a daemon before it asks for its segment. The error names the file.

**Test.** `test_missing_algorithm_is_an_error`.
