package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.List;
import java.util.Optional;
import java.util.Properties;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import javassist.CannotCompileException;
import javassist.ClassPool;
import javassist.CtClass;
import javassist.Loader;
import javassist.NotFoundException;
import org.evbuf.simulator.world.Violation;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Plants a bug in a private copy of the server's classes, and runs seeds until one fails. */
@Tag("slow")
class PlantedBugTest {
  private static final int MOST_SEEDS = 1_000;

  /**
   * Only saves time: a seed that is missing there, or no longer catches its bug, is searched for.
   */
  private static final String CATCHING_SEEDS = "catching-seeds.properties";

  private static final String CONSTRUCTOR = "<init>";
  private static final String END_OF_CONSTRUCTOR = "</init>";
  private static final String NO_MAJORITY = "which is no majority";
  private static final String COPY_GIVEN_UP = "gave up its copy";

  /**
   * Code to run at the start of a method, in Javassist's Java: {@code $1} is the first argument.
   */
  record Patch(String type, String method, String code) {}

  /** A public test that must fail, and what its complaint contains. */
  private record Catcher(Class<?> type, String method, String complaint) {}

  private static Catcher splitRangeIn(String method) {
    return new Catcher(
        SingleHolderScenarioTest.class, method, SingleHolderScenarioTest.TWO_HOLDERS);
  }

  private static Catcher overload(String method, String complaint) {
    return new Catcher(OverloadScenarioTest.class, method, complaint);
  }

  private record Catch(long seed, Throwable failure) {}

  @SuppressWarnings("ImmutableEnumChecker") // The list is immutable.
  enum Bug {
    ACKNOWLEDGING_BEFORE_FSYNC(new Patch("replica.StoredEntry", "sequence", "return 0L;")),
    LETTING_EVENTS_BEGIN_IN_A_CLOSED_BLOCK(
        new Patch("events.Queries", "untracedAnswer", "if (!$1.config().closed()) return null;")),
    LETTING_A_LATER_EVENT_INTO_AN_ENDING_RUN(
        new Patch(
            "events.Queries",
            "untracedAnswer",
            "if (!$1.config().closed() && !$1.blocks().shutOut($2)) return null;")),
    SHUTTING_THE_LAST_EVENT_OUT(
        new Catcher(
            EndingScenarioTest.class,
            "aLateReadoutFinishesTheEarlierEventsAndThenTheRunCloses",
            "nothing explains RUN_CLOSED"),
        new Patch(
            "events.RunConfig",
            "closureOf",
            "if ($1 != -1L && !settings().blocks().exist()) $1 = $1 + 1L;")),
    CLOSING_WITHOUT_THE_WAIT(
        new Patch("controller.EndingWaits", "isOver", "if ($2 != null) return true;")),
    LETTING_AN_EVENT_HAVE_TWO_TYPES(
        new Patch(
            "events.Queries",
            "isOfAnotherType",
            "if ($1.length($2.subdetector($3)) >= 0 || $1.isAbsent($2.subdetector($3))) return false;")),
    IGNORING_A_CHOICE_OF_TYPES(
        new Patch("events.RunTypes", "isAmong", "if ($2 != null) return true;")),
    SENDING_A_STATE_OF_TWO_MOMENTS(
        new Catcher(
            StateSlicesScenarioTest.class,
            "itGetsTheStateOfOneInstantWhileEventsChange",
            "differs from its peers"),
        new Patch("store.IncrementalSnapshot", "touch", "if (dueAfterCut.holds($1)) return;")),
    MISCOUNTING_A_BLOCK(new Patch("events.BlockTally", "add", "if ($1.isKept()) return;")),
    CUTTING_OFF_A_DAMAGED_TAIL(
        new Patch(
            "store.LogReader", CONSTRUCTOR, "$4 = org.evbuf.server.store.LogPosition.START;")),
    STARTING_WITH_THE_NEWEST_SUPERBLOCK(
        new Catcher(
            DamagedTailScenarioTest.class,
            "aPowerCutInAStartLeavesTheLastRoundRecorded",
            "the damage is reported"),
        new Patch(
            "store.SuperblockCopies",
            "rotation",
            """
            if (!unused) {
              return new long[] {newest.fileOffset(), oldest.fileOffset(), previous.fileOffset()};
            }
            """)),
    SKIPPING_THE_TOKEN_CHECK(
        new Patch(
            "events.Claims",
            "act",
            """
            org.evbuf.server.events.Event held = index.find($1.run(), $1.event());
            if (held != null && held.token != 0L) {
              $1 = new org.evbuf.protocol.Action(
                  $1.kind(), $1.run(), $1.event(), held.token, $1.stream());
            }
            """)),
    SERVING_ANOTHER_CLUSTERS_CLIENT(
        new Patch("request.Addressing", "isForAnotherCluster", "if ($1 != null) return false;")),
    ISSUING_THE_SAME_TOKENS_IN_EVERY_CLUSTER(
        new Patch("events.Counters", "issuesTokensOf", "if ($1 != 0L) return true;")),
    FORGETTING_A_FINISHED_EVENT(
        new Patch("events.Finished", "contains", "if ($0 != null) return false;")),
    IGNORING_A_SHARE(
        new Catcher(
            ShareScenarioTest.class,
            "aShareFullOfHalfBuiltEventsDrains",
            "shares filled the buffer"),
        new Patch("peer.ShareGossip", "isUsedUp", "if ($0 != null) return false;")),
    SENDING_BEYOND_THE_CREDIT(
        overload("withDenseNumbers", "on their way"),
        new Patch("client.core.rpc.SendWindow", "mayGo", "if ($1 != null) return true;")),
    SENDING_THE_REST_OF_A_PUT_BACK(
        overload("thatFillsTheBuffer", "twice"),
        new Patch("admission.PutRests", "keepRestOf", "if ($1 != null) return;")),
    SENDING_PAYLOADS_TO_A_FULL_NODE(
        overload("ofASlowFarm", "sent over saved"),
        new Patch("client.core.rpc.HeldBatches", "isFull", "if ($0 != null) return false;")),
    TAKING_EVERY_EVENT(
        overload("withDenseNumbers", "in doubt"),
        new Patch("admission.Shedder", "limitsEvents", "if ($1 != null) return false;")),
    REFUSING_PUTS_FOR_WORKERS(
        overload("ofWorkersRefusesNoPutWhileThereIsRoom", "refused puts"),
        new Patch("admission.WorkerQueue", "isOpen", "if ($1 != null) return true;")),
    STARVING_A_BACKLOG(
        overload("ofWorkersRefusesNoPutWhileThereIsRoom", "the oldest event's turn"),
        new Patch("request.ClaimOrder", "next", "oldestWentMs = clockMs.getAsLong();")),
    IGNORING_A_HEAD_START(
        new Catcher(
            HeadStartScenarioTest.class,
            "anExpressEventPassesABacklogInItsGroup",
            "ahead of its head start"),
        new Patch("events.EventQueue", "turnMs", "if ($1 != null) return $1.sinceMs;")),
    STARVING_FOR_A_HEAD_START(
        new Catcher(
            HeadStartScenarioTest.class, "inOneGroupTheOtherWaitsJustThatLong", "the other's wait"),
        new Patch(
            "events.EventQueue",
            "turnMs",
            "if ($1.run.config().settings().headStartMs() > 0) return -1000000L;")),
    FREEING_WHAT_ANOTHER_STREAM_NEEDS(
        new Catcher(
            PartialKeepScenarioTest.class,
            "aBufferKeepsTwiceItsSizeWithoutAnArchiver",
            NO_MAJORITY),
        new Patch(
            "events.PartialKeeps",
            "namesOf",
            "if ($1 != null) return java.util.Collections.singletonList($1.stream.split(\",\")[0]);")),
    FREEING_WHAT_A_KEPT_SPAN_NEEDS(
        new Catcher(CombinedFeaturesScenarioTest.class, "throughAPowerCut", NO_MAJORITY),
        new Patch(
            "events.PartialKeeps",
            "namesOf",
            "if ($1 != null) return java.util.Arrays.asList($1.stream.split(\",\"));")),
    LEAVING_A_SPAN_OUT_OF_ITS_BLOCK(
        new Catcher(CombinedFeaturesScenarioTest.class, "throughAPowerCut", "a stream's count"),
        new Patch(
            "events.StreamTally",
            "add",
            "if ($1.keepToken != 0L) { String[] own = $1.stream.split(\",\");"
                + " for (int i = 0; i < own.length; i++) add(own[i], 1L); return; }")),
    ENDING_A_RUN_BEFORE_ITS_LAST_STAGE(
        new Catcher(
            CombinedFeaturesScenarioTest.class,
            "aRunEndsOnlyAfterItsHeldStage",
            "after its run had ended"),
        new Patch("events.StageCounts", "ofFilters", "if ($1 != null) return (long) $1[0];")),
    GIVING_EVENTS_UP_IN_AN_EMPTY_SHARE(
        new Catcher(
            ShareScenarioTest.class, "aShareWithRoomGivesNothingUp", "nothing explains SPACE"),
        new Patch("peer.ShareGossip", "fullForMs", "if (!news.isEmpty()) return 60000L;")),
    LEAVING_LIVE_READOUTS_OUT(
        new Catcher(
            LeaveOutScenarioTest.class,
            "aLiveReadoutThatIsBehindLosesNothing",
            "live readout's put"),
        new Patch("events.LeftOutWait", "startIfComplete", "$2 -= 2000L;")),
    COUNTING_A_FULL_BUFFER_AGAINST_READOUTS(
        new Catcher(
            LeaveOutScenarioTest.class,
            "aLiveReadoutThatAFullBufferHoldsUpLosesNothing",
            "live readout's put"),
        new Patch("events.Timers", "onServing", "$2 = false;")),
    COUNTING_A_FREEZE_AGAINST_CLIENTS(
        new Catcher(
            LeaveOutScenarioTest.class, "aFreezeCostsALiveReadoutNothing", "live readout's put"),
        new Patch("events.Deadlines", "onServing", "servedMs = index.clockMs.getAsLong();")),
    OFFERING_A_FAILED_EVENT_AT_ONCE(new Patch("events.Backoff", "delayMs", "$1 = 0;")),
    BATCHING_A_SUSPECT(
        new Patch("events.ClaimSelector", "goesAlone", "if ($1 != null) return false;")),
    JUDGING_A_REPEAT_BY_ITS_HASH(
        new Patch(
            "support.Fingerprinter",
            "ofValues",
            """
            if ($1 != null) {
              long[] hashes = new long[$1.rows().count()];
              for (int row = 0; row < hashes.length; row++) hashes[row] = $1.rows().checksum(row).commonBits() | 1L;
              return hashes;
            }
            """)),
    FREEING_A_DROPPED_PUT(
        new Patch("replica.DroppedEntries", "keep", "if ($0 != null) return false;")),
    FREEING_A_DROPPED_PUT_THAT_ITS_GROUP_LACKS(
        new Patch(
            "events.Fate", "after", "if ($0 != null) return org.evbuf.server.events.Fate.SAME;")),
    DROPPING_A_RESULT(new Patch("events.Claims", "handOn", "$3 = new byte[0];")),
    FORGETTING_WHICH_PASS_WON(
        new Catcher(StageScenarioTest.class, "aPassOutlivesItsOwner", "could not be repeated"),
        new Patch("events.Event", "addPassToken", "if ($1 > 0L) return;")),
    CLAIMING_IN_A_HELD_STAGE(
        new Catcher(
            StageScenarioTest.class, "aHoldOutlivesItsOwnerAndTheClose", "a stage that is held"),
        new Patch("events.Run", "offers", "if ($1 >= 0) return true;")),
    DELETING_IN_A_KEPT_SPAN(
        new Catcher(StageScenarioTest.class, "aKeptSpanLooksBackAndOverrulesADelete", NO_MAJORITY),
        new Patch("events.Event", "isSpared", "if ($0 != null) return false;")),
    CLAIMING_AT_ONCE(
        new Catcher(
            StageScenarioTest.class, "aKeptSpanLooksBackAndOverrulesADelete", "claim-after time"),
        new Patch("events.EventIndex", "delay", "$2 = 0;")),
    COUNTING_HALF_A_SPAN(
        new Patch("events.SpanCounter", "includes", "if (($1 & 1L) == 1L) return false;")),
    ENDING_A_READ_ON_ONE_GROUPS_NO(
        new Catcher(GuestsScenarioTest.class, "theHomesNoEndsNoCall", "the read"),
        new Patch("request.ReadHandler", "holds", "if ($1 != null) return true;")),
    ENDING_A_PUT_ON_ONE_GROUPS_NO(
        new Catcher(GuestsScenarioTest.class, "theHomesNoEndsNoCall", "the retry"),
        new Patch("client.core.put.Redirects", "bothRefuse", "if ($1 != null) return true;")),
    ENDING_A_CLAIM_ON_ONE_GROUPS_NO(
        new Catcher(GuestsScenarioTest.class, "theHomesNoEndsNoCall", "the claim"),
        new Patch("client.core.routing.HolderSearch", "onNoFrom", "ended = 1;")),
    READING_WITHOUT_READ_INDEX(
        new Patch("raft.Leadership", "confirmRead", "$1.accept(Boolean.TRUE); return;")),
    VOTING_FROM_A_WIPED_DISK(
        new Patch(
            "core.ActiveNode",
            CONSTRUCTOR,
            "$2 = Math.abs((long) $1.settings().address().hashCode());"),
        new Patch("peer.RollbackDetector", "accept", "sequences.remove(Long.valueOf($1.id()));")),

    WAITING_ONE_SECOND_FOR_WITNESSES(
        new Catcher(WitnessScenarioTest.class, "noLengthOfSilenceGivesAWitnessUp", "7/1/0"),
        new Patch("raft.Witness", "givenUp", "if (silentTicks >= 40) return true;")),
    DROPPING_EVERY_WORD_ON_GIVING_UP(
        new Catcher(
            WitnessScenarioTest.class, "givingUpOnOneVoterKeepsWhatTheOthersHaveSaid", "7/1/0"),
        new Patch("raft.RestartWait", "updateFloor", "if (eraTerm != 0L) witnesses.clear();")),
    TRUSTING_A_FILE_WITHOUT_ITS_MARKER(
        new Catcher(WitnessScenarioTest.class, "noLengthOfSilenceGivesAWitnessUp", "7/1/0"),
        new Patch("peer.Restart", "mayHaveForgotten", "if ($1 >= 0) return false;")),
    ASKING_NO_WITNESS_THROUGH_OTHERS(
        new Catcher(
            WitnessScenarioTest.class,
            "witnessIsNotOutvotedWithTheHelpOfASpareThatNeverRestarted",
            "a call still gets NO_MAJORITY"),
        new Patch("raft.RestartWait", "inTouchWith", "if ($1 != 0L) return false;")),
    COUNTING_A_REPLICA_THAT_HAS_ONLY_THE_ENTRY(
        new Patch("replica.EntrySender", "send", "$4 = Long.MAX_VALUE;")),
    REMOVING_A_MEMBER_THAT_HOLDS_ONE_OF_TWO_COPIES(
        new Catcher(
            PayloadHandoverScenarioTest.class,
            "drainOfAHolderWaitsUntilOthersHaveFetched",
            NO_MAJORITY),
        new Patch(
            "raft.Leadership",
            "onAck",
            """
            $2 = new org.evbuf.server.raft.RaftMessage$Ack(
                $2.term(), $2.round(), $2.index(), $2.digest(),
                org.evbuf.server.raft.PayloadStatus.COMPLETE, 0L, $2.damaged(), $2.commit());
            """)),
    EMPTYING_A_DISK_THAT_HOLDS_ONE_OF_TWO_COPIES(
        new Catcher(
            MembershipScenarioTest.class, "aDamagedDiskIsKeptUntilTheSpareHasFetched", NO_MAJORITY),
        new Patch("raft.PayloadHolders", "canDoWithout", "if ($1 != 0L) return true;")),
    TIMING_LATE_COPIES_BY_LOG_TIME(
        new Catcher(
            SpareOwnerScenarioTest.class,
            "lateCopiesAreFetchedThoughLogTimeStepsBack",
            "the holders"),
        new Patch(
            "events.EventIndex",
            END_OF_CONSTRUCTOR,
            "payloads = new org.evbuf.server.events.Payloads($1, snapshot, clockMs, payloads.checker);")),
    PUTTING_A_COPY_OFF_WHILE_ITS_NODE_IS_STARVED(
        new Catcher(
            UnfitCopiesScenarioTest.class,
            "orWithinAMinuteIfItStaysStarved",
            "is not made within 60 s"),
        new Patch("maintenance.PayloadRepair", "isOverdue", "if ($1 != null) return false;")),
    INSTALLING_A_STATE_WITHOUT_THE_OLD_PAYLOADS(
        new Catcher(
            PayloadHandoverScenarioTest.class,
            "installedStateKeepsAppliedAndUnappliedPayloads",
            NO_MAJORITY),
        new Patch("events.Adoption", "positionOf", "$3 = null;")),
    INSTALLING_A_STATE_WITHOUT_UNAPPLIED_PAYLOADS(
        new Catcher(
            PayloadHandoverScenarioTest.class,
            "installedStateKeepsAppliedAndUnappliedPayloads",
            NO_MAJORITY),
        new Patch("events.EventMachine", "keepPayloadsOf", "if ($1 != null) return;")),
    DISCARDING_ON_THE_WORD_OF_A_LATER_GENERATION(
        new Catcher(
            SetAsideScenarioTest.class, "itKeepsWhatTheGroupLacksUntilItIsDumped", COPY_GIVEN_UP),
        new Patch(
            "replica.Replica",
            "discard",
            "$1 = org.evbuf.server.raft.Generation.ofIndex(commit());")),
    EMPTYING_A_DISK_THAT_A_SALVAGE_HAS_LEFT_OUT(
        new Catcher(
            SetAsideScenarioTest.class, "norIsOneThatWaitsWhileItsGroupIsSalvaged", COPY_GIVEN_UP),
        new Patch("inspect.StoredGroups", "mayHoldMoreThan", "if ($1 != null) return false;")),
    INSTALLING_A_STATE_THAT_LACKS_WHAT_AN_OUTDATED_REPLICA_HOLDS(
        new Catcher(
            SetAsideScenarioTest.class, "itKeepsWhatTheGroupLacksUntilItIsDumped", COPY_GIVEN_UP),
        new Patch("events.Remains", "areAccountedForIn", "if ($1 != null) return true;")),
    TAKING_A_SURVIVORS_SILENCE_FOR_A_DENIAL(
        new Catcher(
            SurvivorsScenarioTest.class, "norDoesOneThatOnlyTheOperatorReaches", "Expecting"),
        new Patch(
            "maintenance.SurvivorPoll",
            "awaited",
            "if (waitedTicks > 400L) return new java.util.ArrayList();")),
    DROPPING_A_SURVIVOR_BEFORE_THE_GROUP_IS_WHOLE(
        new Catcher(
            SurvivorsScenarioTest.class,
            "aSurvivorStaysUntilTheGroupHasAllItsVoters",
            "no replica that answers has an intact copy"),
        new Patch(
            "cluster.MemberChange", END_OF_CONSTRUCTOR, "survivors = new java.util.ArrayList();"),
        // Otherwise the survivor itself would still set its copies aside.
        new Patch("replica.ReplicaState", "isVouchedForBy", "$2 = 0L;")),
    DROPPING_A_LEARNER_THAT_HAS_THE_LAST_COPY(
        new Catcher(
            LostPayloadScenarioTest.class, "theLastIntactCopyStaysWithAMember", NO_MAJORITY),
        new Patch("raft.PayloadHolders", "mayHaveLost", "if ($1 != 0L) return false;")),
    ANSWERING_MISSING_FOR_AN_UNFETCHED_PAYLOAD(
        new Patch("events.FragmentSet", "add", "if ($1.lacks($2)) return true;")),
    SETTING_NO_ROOM_ASIDE(
        new Catcher(
            RoomGrantScenarioTest.class,
            "twoOwnersAreNotGivenTheSameRoom",
            RoomGrantScenarioTest.KEPT_OUT),
        new Patch("replica.RoomLedger", "fits", "if ($2) return true;")),
    COUNTING_THE_FIRST_REFUSAL(
        new Catcher(
            RoomGrantScenarioTest.class,
            "aFragmentThatWasSentOnceIsNoOffer",
            RoomGrantScenarioTest.KEPT_OUT),
        new Patch("events.Offers$OfEvent", END_OF_CONSTRUCTOR, "refused.set(0, 9);")),
    LETTING_ORDINARY_PUTS_OVERSHOOT(
        new Catcher(
            RoomGrantScenarioTest.class,
            "aBurstIntoAllGroupsLeavesTheReserve",
            RoomGrantScenarioTest.BUILT),
        new Patch("replica.OrdinaryRoom", "covers", "if ($1 != null) return true;")),
    FREEING_ROOM_BEFORE_ITS_ENTRIES_ARRIVE(
        new Catcher(
            RoomGrantScenarioTest.class,
            "roomStaysSetAsideUntilItsEntriesHaveArrived",
            RoomGrantScenarioTest.KEPT_OUT),
        new Patch("replica.RoomLedger", "hasArrived", "if ($1 != null) return true;")),
    FORGETTING_GRANTS_IN_A_RESTART(
        new Catcher(
            RoomGrantScenarioTest.class,
            "aRestartedNodeFirstLearnsWhatItHadSetAside",
            RoomGrantScenarioTest.KEPT_OUT),
        new Patch("replica.RoomLedger", "onRestartWith", "if ($1 > 0) return;")),
    WAITING_FOR_AN_EVENT_THAT_DOES_NOT_FIT(
        new Catcher(
            RoomGrantScenarioTest.class,
            "anEventThatDoesNotFitIsSkipped",
            RoomGrantScenarioTest.BUILT),
        new Patch("replica.RoomGrants", "isTooLarge", "if ($1 != null) return false;")),
    BOUNDING_THE_OFFERS_OF_BEGUN_EVENTS(
        new Catcher(
            RoomGrantScenarioTest.class,
            "everyBegunEventKeepsItsOffers",
            RoomGrantScenarioTest.BUILT),
        new Patch("events.Offers", "isBounded", "if ($0 != null) return true;")),
    GRANTING_BEYOND_A_GROUPS_SHARE(
        new Catcher(
            RoomGrantScenarioTest.class,
            "oneGroupIsGrantedOnlyItsShare",
            RoomGrantScenarioTest.BUILT),
        new Patch("replica.RoomGrants", "fitsShare", "if ($1 != null) return true;")),
    TAKING_MORE_THAN_WAS_GRANTED(
        new Catcher(
            RoomGrantScenarioTest.class,
            "aResendThatIsLongerThanItsOfferMustBeOfferedAnew",
            "the longer fragment"),
        new Patch("events.Offers", "accountFor", "if ($0 != null) return true;")),
    GIVING_EVENTS_UP_BY_DEFAULT(
        new Catcher(
            StoppedBufferScenarioTest.class,
            "aDeadReadoutStopsItUntilThatIsLeftOut",
            "nothing explains SPACE"),
        new Patch(
            "events.Timers",
            "markForSpace",
"""
java.util.List old = olderThan(30000, $1, $3);
if (!old.isEmpty()) return giveUp($1, old, org.evbuf.protocol.Incomplete.SPACE, $4);
""")),
    BEGINNING_A_RANGE_WITHOUT_A_RULING(
        splitRangeIn("aHomeThatReturnsLeavesARangeWithItsStandIn"),
        new Patch(
            "rulings.Home",
            "holderOf",
            """
            if (heard.at($1) == null)
              return org.evbuf.server.rulings.Holder.HERE;
            """)),
    STANDING_IN_ON_THE_REFEREES_WORD_ALONE(
        splitRangeIn("aRefereesLateAwayGivesTheStandInNothing"),
        new Patch(
            "rulings.StandIn",
            "holderOf",
            """
            if (heard.at($1) == org.evbuf.server.rulings.Ruling.AWAY)
              return org.evbuf.server.rulings.Holder.HERE;
            """)),
    RULING_AWAY_WITHOUT_THE_REFEREE(
        splitRangeIn("aStandInGetsOnlyTheRangesAroundOneThatTheRefereeGaveToTheHome"),
        new Patch(
            "rulings.StandIn",
            "choose",
            """
            heard.fill(new org.evbuf.server.rulings.RuledSpan(
                $1.rounds, org.evbuf.server.rulings.Ruling.AWAY));
            """)),
    OVERWRITING_A_RULING(
        splitRangeIn("aStandInGetsOnlyTheRangesAroundOneThatTheRefereeGaveToTheHome"),
        new Patch("rulings.RuledSpans", "fill", "overlapping($1.rounds()).clear();")),
    TELLING_A_RULING_BEFORE_ITS_COMMIT(
        splitRangeIn("aRulingThatNeverCommitsIsNeverUsed"),
        new Patch(
            "rulings.Judge",
            "stored",
            """
            if (!underWay.isEmpty()) {
              org.evbuf.server.rulings.RuledSpans early = new org.evbuf.server.rulings.RuledSpans();
              early.fill(
                  ((org.evbuf.server.rulings.Judge$Proposal) underWay.iterator().next()).span());
              return early;
            }
            """)),
    RULING_AFTER_A_SALVAGE(
        splitRangeIn("aSalvagedRefereeDoesNotRuleAgain"),
        new Patch("rulings.Judge", "isSilenced", "if ($0 != null) return false;")),
    RULING_IN_A_CLOSED_RUN(
        splitRangeIn("aLateRequestGetsNoNewRulingInAClosedRun"),
        new Patch("rulings.Rulings", "isClosed", "if ($0 != null) return false;"),
        new Patch("replica.OwnersRulingHost", "needsRulings", "if ($1.judged()) return true;")),
    FREEING_A_SEGMENT_EARLY(
        new Patch(
            "store.Segments",
            "release",
            """
            org.evbuf.server.store.Segment emptied = slots[slotOf($1)];
            if (emptied.liveBytes == $2 && emptied.readers == 0 && emptied.pendingWrites == 0
                && emptied.state == org.evbuf.server.store.Segment$State.CLOSED) {
              emptied.state = org.evbuf.server.store.Segment$State.FREE;
              // Filed as the youngest that is old enough, so that it is reused at once.
              Object displaced = free.put(Long.valueOf(generations - reuseAfterGenerations), emptied);
              if (displaced != null) {
                int slot = ((org.evbuf.server.store.Segment) displaced).slot;
                free.put(Long.valueOf(Long.MIN_VALUE + slot), displaced);
              }
            }
            """));

    private final List<Patch> patches;

    /** Empty if any seed may catch it. */
    private final Optional<Catcher> catcher;

    Bug(Patch... patches) {
      this.catcher = Optional.empty();
      this.patches = List.of(patches);
    }

    Bug(Catcher catcher, Patch... patches) {
      this.catcher = Optional.of(catcher);
      this.patches = List.of(patches);
    }
  }

  @ParameterizedTest
  @EnumSource(Bug.class)
  void isCaught(Bug bug) throws Exception {
    if (bug.catcher.isPresent()) {
      failsItsScenario(bug, bug.catcher.get());
      return;
    }
    Method trial =
        plant(bug.patches)
            .loadClass(Trial.class.getName())
            .getMethod("run", long.class, Consumer.class);
    long last = lastCatchingSeed(bug);

    Optional<Catch> caught = catchOf(trial, last).or(() -> search(trial));

    assertThat(caught).isPresent();
    if (caught.get().seed != last) {
      System.out.printf("For %s: %s=%d%n", CATCHING_SEEDS, bug, caught.get().seed);
    }
    System.out.println(
        bug + ": " + caught.get().failure.getMessage().lines().findFirst().orElseThrow());
  }

  private static long lastCatchingSeed(Bug bug) throws IOException {
    Properties seeds = new Properties();
    try (InputStream file = PlantedBugTest.class.getResourceAsStream("/" + CATCHING_SEEDS)) {
      seeds.load(file);
    }
    return Long.parseLong(seeds.getProperty(bug.name(), "0"));
  }

  /** Finds the lowest catching seed. The longer that takes, the more seeds run side by side. */
  private static Optional<Catch> search(Method trial) {
    List<Catch> catches = List.of();
    for (long from = 0; from < MOST_SEEDS && catches.isEmpty(); ) {
      long to = Math.min(from + 1 + from / 4, MOST_SEEDS);
      catches =
          LongStream.range(from, to)
              .parallel()
              .mapToObj(seed -> catchOf(trial, seed))
              .flatMap(Optional::stream)
              .toList();
      from = to;
    }
    return catches.stream().findFirst();
  }

  /** For a bug that needs so many things at once that too few seeds would show it. */
  private static void failsItsScenario(Bug bug, Catcher catcher) throws Exception {
    Class<?> type = plant(bug.patches).loadClass(catcher.type.getName());
    Object test = type.getConstructor().newInstance();

    assertThatThrownBy(() -> type.getMethod(catcher.method).invoke(test))
        .cause()
        .hasMessageContaining(catcher.complaint);
  }

  static ClassLoader plant(List<Patch> patches) throws NotFoundException, CannotCompileException {
    ClassPool classes = new ClassPool(true);
    for (Patch patch : patches) {
      CtClass type =
          classes.get(
              (patch.type.startsWith("client.") ? "org.evbuf." : "org.evbuf.server.") + patch.type);
      String code = "{" + patch.code + "}";
      switch (patch.method) {
        case CONSTRUCTOR -> type.getDeclaredConstructors()[0].insertBefore(code);
        case END_OF_CONSTRUCTOR -> type.getDeclaredConstructors()[0].insertAfter(code);
        default -> type.getDeclaredMethod(patch.method).insertBefore(code);
      }
    }
    return new Loader(PlantedBugTest.class.getClassLoader(), classes) {
      @Override
      protected Class<?> loadClassByDelegation(String name) throws ClassNotFoundException {
        return name.startsWith("org.evbuf.") ? null : delegateToParent(name);
      }
    };
  }

  /**
   * Only what the simulator's own checks find counts, and not a patch that makes the server throw.
   */
  private static Optional<Catch> catchOf(Method trial, long seed) {
    try {
      trial.invoke(null, seed, null);
      return Optional.empty();
    } catch (InvocationTargetException e) {
      Throwable failure = e.getCause();
      assertThat(failure.getClass().getName())
          .as("%s", failure)
          .isEqualTo(Trial.Failure.class.getName());
      return Optional.of(failure)
          .filter(found -> found.getCause().getClass().getName().equals(Violation.class.getName()))
          .map(found -> new Catch(seed, found));
    } catch (IllegalAccessException e) {
      throw new LinkageError("Trial.run must be public", e);
    }
  }
}
