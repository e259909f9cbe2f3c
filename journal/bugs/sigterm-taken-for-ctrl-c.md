# A child whose SIGTERM raises `KeyboardInterrupt` lost its writer's fragments

Status: fixed

**Found by** a tester of the fixes, a model. It came with [an earlier fix](sigterm-beside-a-childs-handler.md), and was in no release.

**How it showed.** A pool's workers set `default_int_handler` for SIGTERM. When the pool ended, 29,000 to 39,000 of 80,000 fragments were saved, with a notice.

**Cause.** The wait at the exit took any `KeyboardInterrupt` for Ctrl-C.

**Fix.** No exception ends that wait. It wraps the program's handler of SIGINT, and gives the writers up only if that one raises `KeyboardInterrupt`.

**Not taken.** Giving up at the second interrupt: a parent may terminate a child twice.

**Cost.** Exit functions that run later see the wrapper as SIGINT's handler.

**Tests.** In `test_ending.py`: `test_a_child_whose_handler_of_sigterm_interrupts_it_while_it_ends`, and `test_a_program_whose_handler_raises_while_it_ends`, whose Ctrl-C is now a real SIGINT.
