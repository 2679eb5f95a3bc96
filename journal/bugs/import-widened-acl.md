# An import gave a file's group the permissions of its ACL mask

An independent tester imported a file with the mode 0600 and an entry for a named user, and got the mode 0660.

**Cause.** The group bits of a file with an ACL are its mask. libarchive replaces them with the group's unmasked entry if the ACL is text. The import dropped the ACL and kept either value.

**Fix.** `restrict_mode_to_acl` intersects the bits of the group and of others with each entry whose subject could fall into that class. An entry that denies a named user therefore takes the permission from the whole class. Refusing such files would have failed the imports of trees that merely inherit a default ACL.

**Test.** `test_import_grants_no_permission_that_an_acl_denies`, for the three encodings of an ACL.
