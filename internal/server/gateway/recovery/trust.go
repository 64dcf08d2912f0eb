package recovery

import (
	"cmp"
	"maps"
	"slices"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/server/gateway/core"
)

// The values of kaldenv1.DiskTrust.Result.
const (
	DiskConfirmed      = "confirmed"
	DiskAlreadyTrusted = "already_trusted"
	DiskRefused        = "refused"
	DiskNoAnswer       = "no_answer"
)

// TrustDisks tells the processes that answer a first survey that their disks are current, and returns what each then reports.
func TrustDisks(gateway *core.Core, task *eventloop.Task) (results []*kaldenv1.DiskTrust) {
	surveyor := newNodeSurveyor(gateway, task)
	// The descriptors of the waiting replicas name their nodes even if no replica of placement answers.
	before := surveyor.surveyNodes(protocol.RecoveryQuery{Survey: &protocol.ReplicaSurvey{LacksQuorum: true}})
	confirmation := protocol.RecoveryQuery{Survey: &protocol.ReplicaSurvey{}}
	for _, answer := range before.answers {
		if disk := answer.Disk; disk != nil && !disk.IsTrusted {
			confirmation.TrustedIncarnations = append(confirmation.TrustedIncarnations, disk.Incarnation)
		}
	}
	slices.Sort(confirmation.TrustedIncarnations)
	after := surveyor.surveyNodes(confirmation)
	for _, address := range slices.AppendSeq(surveyor.silentAddresses, maps.Keys(before.answers)) {
		result := &kaldenv1.DiskTrust{Node: before.getName(address), Result: DiskNoAnswer}
		switch first, last := before.answers[address].Disk, after.answers[address].Disk; {
		case first == nil || last == nil:
		case last.CopyEvidence != "":
			result.Result, result.Reason = DiskRefused, last.CopyEvidence
		case last.IsTrusted && first.IsTrusted:
			result.Result = DiskAlreadyTrusted
		case last.IsTrusted:
			result.Result = DiskConfirmed
		}
		results = append(results, result)
	}
	slices.SortFunc(results, func(first, second *kaldenv1.DiskTrust) int { return cmp.Compare(first.Node, second.Node) })
	return results
}
