# A lapsed or ended writer served old pages

Found by independent, model-run tests of the mount. If an append was waiting when the attachment ended, mappings and `sendfile` showed the old bytes 11 s after a successor's write.
`sendfile` above the old size also reported an end of file.

The kernel discards all attributes during an extending write, so the eviction gave up, and nothing repeated it. It now repeats until it succeeds, the ending mount refuses
further writes, and the kernel gets the largest size in place of one more byte.

Test: `test_ended_writer_serves_no_page_although_an_append_was_waiting`.
