package rejoin_test

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/quorum"
	"github.com/kalden/kalden/internal/replication/raftlog"
	"github.com/kalden/kalden/internal/replication/rejoin"
)

// TestMachine runs the files in testdata. The machine is that of replica 1, each store has the ID of its replica,
// a position is written TERM/INDEX, and a term above the first era ERA:TERM. The commands are:
//
//	start voters=(...) [learners=(...)]    a passive replica with term 1, whose log and rows end at 1/1
//	      [incoming=(...)] [outgoing=(...)] [is_final]
//	restart-round                          a member has gone down or come up, or a fence is proven
//	tick [count=N]
//	answer from=(...) [era=N] term=N [last=P] [round=N] [is_leader] [trusted] [is_stopped] [lacks_match] [voters=(...)]
//	conflict store=ID
//	abandon store=ID
//	force
//	list-waits
//	begin-history-check lost=(...)
//	finish-history-check store=ID          that member has proven complete
//
// Each first changes the View by its arguments live, fenced, has_joined, is_trusted, has_leader, has_unapplied_change,
// own_term, own_last, applied and durable_floor.
func TestMachine(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		datadriven.RunTest(t, path, new(machineTest).runCommand)
	})
}

var causeNames = map[protocol.WaitCause]string{
	protocol.CauseAbsentVoter: "absent_voter", protocol.CauseLostEntries: "lost_entries", protocol.CauseConflict: "conflict",
}

type machineTest struct {
	machine    *rejoin.Machine
	view       rejoin.View
	generation uint64
	roundCount uint64
	checkID    uint64
	output     strings.Builder
}

// Uint64 makes the ID of each round twice its number, plus one.
func (c *machineTest) Uint64() uint64 {
	c.roundCount++
	return 2 * c.roundCount
}

type command struct {
	*datadriven.TestData
	t *testing.T
}

func scanArgument[T any](c command, key string, value T) T {
	c.MaybeScanArgs(c.t, key, &value)
	return value
}

func (c command) scanPosition(key string, position raftlog.Position) raftlog.Position {
	if c.HasArg(key) {
		_, err := fmt.Sscanf(scanArgument(c, key, ""), "%d/%d", &position.Term, &position.Index)
		require.NoError(c.t, err)
	}
	return position
}

func scanIDs[ID ~uint64](c command, key string, ids []ID) []ID {
	if argument, found := c.Arg(key); found {
		ids = nil
		for field := range strings.FieldsSeq(strings.Join(argument.Vals, " ")) {
			id, err := strconv.ParseUint(field, 10, 64)
			require.NoError(c.t, err)
			ids = append(ids, ID(id))
		}
	}
	return ids
}

// newDescriptor takes the members by role, in the order of the values of quorum.Role.
func (c *machineTest) newDescriptor(membersByRole ...[]protocol.ReplicaID) *protocol.Descriptor {
	c.generation++
	descriptor := &protocol.Descriptor{ID: 1, StartKey: []byte{3}, EndKey: []byte{4}, Generation: c.generation}
	for role, ids := range membersByRole {
		for _, id := range ids {
			descriptor.Replicas = append(descriptor.Replicas, protocol.Replica{ID: id, Location: protocol.Location{Store: protocol.StoreID(id)}, Role: quorum.Role(role)})
		}
	}
	return descriptor
}

func (c *machineTest) scanDescriptor(input command) *protocol.Descriptor {
	if !input.HasArg("voters") {
		return nil
	}
	scanRole := func(key string) []protocol.ReplicaID { return scanIDs[protocol.ReplicaID](input, key, nil) }
	descriptor := c.newDescriptor(scanRole("voters"), scanRole("learners"), scanRole("incoming"), scanRole("outgoing"))
	descriptor.IsFinal = input.HasArg("is_final")
	return descriptor
}

func (c *machineTest) updateView(input command) {
	v := &c.view
	v.LiveMembers, v.FencedStores = scanIDs(input, "live", v.LiveMembers), scanIDs(input, "fenced", v.FencedStores)
	for key, field := range map[string]any{
		"has_joined": &v.HasJoined, "is_trusted": &v.IsTrusted, "has_leader": &v.HasLeader, "has_unapplied_change": &v.HasUnappliedMembershipChange, "own_term": &v.Term,
	} {
		input.MaybeScanArgs(input.t, key, field)
	}
	for key, field := range map[string]*raftlog.Position{"own_last": &v.Last, "applied": &v.Applied, "durable_floor": &v.DurableFloor} {
		*field = input.scanPosition(key, *field)
	}
}

func (c *machineTest) runCommand(t *testing.T, data *datadriven.TestData) string {
	input, view := command{data, t}, &c.view
	if c.output.Reset(); input.Cmd == "start" {
		initial := raftlog.Position{Index: 1, Term: 1}
		c.roundCount, *view = 0, rejoin.View{HasJoined: true, Descriptor: c.scanDescriptor(input), Term: 1, Last: initial, Applied: initial}
	}
	c.updateView(input)
	switch store := protocol.StoreID(scanArgument(input, "store", 0)); input.Cmd {
	case "start":
		c.machine = rejoin.NewMachine(1, c, view)
		c.performEffects(c.machine.RestartRound(view))
	case "restart-round":
		c.performEffects(c.machine.RestartRound(view))
	case "tick":
		for range scanArgument(input, "count", 1) {
			view.Tick++
			c.performEffects(c.machine.HandleTick(view))
		}
	case "answer":
		c.deliverAnswer(input)
	case "conflict":
		c.machine.RecordConflict(protocol.Location{Store: store})
	case "abandon":
		view.AbandonedStores = append(view.AbandonedStores, store)
		c.performEffects(c.machine.HandleAbandonedStore(view, store))
	case "force":
		view.Descriptor, view.LiveMembers = c.newDescriptor([]protocol.ReplicaID{1}), nil
		c.performEffects(c.machine.HandleForce(view.Descriptor))
	case "begin-history-check":
		c.checkID = c.machine.BeginHistoryCheck(view, scanIDs[protocol.StoreID](input, "lost", nil))
		return fmt.Sprintf("has_begun=%t", c.checkID != 0)
	case "compare-logs":
		return fmt.Sprintf("has_highest_log=%t", c.machine.HasHighestLog(view, c.checkID))
	case "finish-history-check":
		c.performEffects(c.machine.FinishHistoryCheck(view, c.checkID, protocol.ReplicaID(store)))
	case "list-waits":
		c.machine.VisitWaits(view, func(awaited protocol.Location, cause protocol.WaitCause) {
			fmt.Fprintf(&c.output, "store=%d cause=%s\n", awaited.Store, causeNames[cause])
		})
		return cmp.Or(c.output.String(), "none")
	default:
		input.Fatalf(t, "unknown command=%q", input.Cmd)
	}
	return c.output.String() + c.describePhase()
}

func (c *machineTest) deliverAnswer(input command) {
	answer := rejoin.Answer{
		RoundID: 2*scanArgument(input, "round", c.roundCount) + 1, Term: scanArgument(input, "term", uint64(0)), IsLeader: input.HasArg("is_leader"),
		Last: input.scanPosition("last", raftlog.Position{}), Descriptor: c.scanDescriptor(input), IsTrusted: input.HasArg("trusted"),
	}
	answer.Term += scanArgument(input, "era", uint64(0)) * rejoin.TermsPerEra
	if !input.HasArg("is_stopped") {
		answer.Committed = raftlog.Position{Index: 1, Term: 1}
	}
	decoded, err := rejoin.DecodeAnswer(answer.EncodeBody())
	require.NoError(input.t, err)
	for _, senderID := range scanIDs[protocol.ReplicaID](input, "from", nil) {
		c.performEffects(c.machine.HandleAnswer(&c.view, senderID, decoded, input.HasArg("lacks_match")))
	}
}

func (c *machineTest) performEffects(effects rejoin.Effects) {
	if effects.IsOldCopy {
		fmt.Fprintln(&c.output, "retire")
	}
	if effects.NewDescriptor != nil {
		fmt.Fprintf(&c.output, "watch member_count=%d\n", len(effects.NewDescriptor.Replicas))
		c.performEffects(c.machine.RestartRound(&c.view))
	}
	if len(effects.Recipients) > 0 {
		fmt.Fprintf(&c.output, "query tick=%d round=%d recipients=%v", c.view.Tick, effects.Query.RoundID/2, effects.Recipients)
		if query, _ := rejoin.DecodeQuery(effects.Query.EncodeBody()); query.MinTerm != 0 {
			c.view.Term = max(c.view.Term, query.MinTerm)
			fmt.Fprintf(&c.output, " min_term=%s", formatTerm(query.MinTerm))
		}
		fmt.Fprintln(&c.output)
	}
	if effects.SnapshotRecipient != 0 {
		fmt.Fprintf(&c.output, "snapshot recipient=%d\n", effects.SnapshotRecipient)
	}
	if a := effects.Activation; a != nil {
		fmt.Fprintf(&c.output, "activate voted_term=%s skips_terms=%t leader_id=%d\n", formatTerm(a.VotedTerm), a.SkipsTerms, a.LeaderID)
	}
}

func formatTerm(term uint64) string {
	return strings.TrimPrefix(fmt.Sprintf("%d:%d", term/rejoin.TermsPerEra, term%rejoin.TermsPerEra), "0:")
}

func (c *machineTest) describePhase() string {
	switch floor := c.machine.GetFloor(c.view.DurableFloor); {
	case c.machine.IsPassive():
		return "passive"
	case c.machine.HasCaughtUp(&c.view):
		return "caught up"
	default:
		return fmt.Sprintf("active floor=%d/%d", floor.Term, floor.Index)
	}
}
