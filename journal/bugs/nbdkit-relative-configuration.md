# nbdkit in the background lost a relative `RAMVOL_CONFIG`

**Found by** an independent tester. nbdkit exited with 0, and then refused every client.

**Cause.** Only the parameter `config=` was made absolute, and nbdkit changes its directory between the plugin's two attaches.

**Fix.** The variable takes the path of that parameter.

**Test.** `test_nbdkit_in_the_background_finds_a_relative_configuration`.
