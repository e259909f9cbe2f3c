# A symbolic link leads the password to another user's socket

Status: fixed

**Found by** the clients' tester and the tester of public reports, both models.

**How it showed.** With a link from a safe folder into `/tmp`, both libraries sent the password to another user's listener.

**Cause.** The check walked the folders of the path as it was spelled.

**Fix.** It checks every folder in which a name is looked up, also the names in each link.

**Rejected.** Checking the resolved path as well misses a link in the middle of a chain, which its owner can also change after the connection is made.

**Test.** `test_no_link_hides_a_folder_that_anyone_may_write_to` in `test_connections.py`, and `connections_test.cpp`.
