# `rsync` passes over a step of new credentials, and clients are then refused

Status: fixed

The operator's tester, a model, found it. `rsync -a` copied nothing of step 2, and never the new passwords. Puts got `DENIED` while step 3 spread, and `WRONGPASS` after it.

**The cause.** `credentials --replace` wrote all three steps within a second, and a file has the same size in steps 1 and 2. That is all that such tools compare.

**The fix.** Each file is dated at least two seconds after the one that it replaces, since some file systems keep no finer times. So is a host's renewed certificate. A file's time may thus lie a few seconds ahead.

Padding the files to different sizes would also outlast a copy that drops their times. But other programs read the passwords, and may strip only one newline.

`CredentialsFolderTest.eachFileIsLaterThanTheOneThatItReplaces` shows it.
