# An interrupted dpkg forgets who uses a release

Status: fixed

**Found by** the tester of sources and the package, a model.

**How it showed.** An upgrade was interrupted, or a removal failed on a full disk. The next `dpkg` deleted the release of a [waiting Java program](package-deletes-a-java-programs-release.md), which got `NoClassDefFoundError`.

**Cause.** `relink` made its note of Java programs before it filled it, and trusted any note that existed. The note also came out empty with over about 9,400 processes, whose numbers went to `grep` as one argument.

**Fix.** A note ends with a last line, and one without it is written again. The numbers go through a pipe.

**Cost.** A note that is written again also has the Java programs that started in between.

**Test.** `DebianPackageIT.aRemovalOnAFullDiskForgetsNoJavaProgram`. No test starts 9,400 processes.
