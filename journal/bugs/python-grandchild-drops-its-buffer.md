# A Python readout returns, exits with 0 and drops its buffer

Status: fixed

**Found by** the libraries' tester, a model.

**How it shows.** A child of `multiprocessing` returned, and its thread then forked a readout. Of 20,000 fragments, 374 were saved.

**Cause.** The readout inherits the mark that finalizers have run, and so runs none. The library allowed for that only if the process had further threads.

**Fix.** Once finalizers are over, a thread waits for all the program's threads, the main one included, and then closes the writers.

**Test.** `test_a_child_of_a_process_that_is_past_its_finalizers` in `test_ending.py`.
