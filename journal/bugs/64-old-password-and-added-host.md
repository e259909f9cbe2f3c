# 64. A gateway obeyed a replaced password for 30 s, and never took up an added host's certificate

Status: fixed

**Found** by the archive tester, a model.

**How it showed.** After step 3 of a replacement, an open connection went on opening and closing runs with the old password. A gateway that had started with `localhost.pem` kept serving it after its host was added.

**Cause.** The password was checked only by the sweep for stalled connections, every 30 s. The host's file was chosen once, and only that file was watched.

**Fix.** Each connection checks its password once a second. A check at each command would have cost a hash on the put path, and left a waiting claim alone.
The host's file is chosen again at each poll, for the web page and metrics too. If there is no clear choice, as when a second host is added, the present file stays and is still watched.

**Cost.** One hash a second for each connection with a password.

**Tests.** `AccessTest.aReplacedPasswordEndsItsOpenConnectionLongBeforeAStallWould`, `CredentialsFolderTest.aRunningServerTakesUpItsAddedHostAndKeepsItBesideOthers`.
