package archiverepair

import (
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/kv/txn"
)

type (
	Head  = head
	Stage = stage
)

const (
	StageUnite    = stageUnite
	StageEvidence = stageEvidence
	StageConfirm  = stageConfirm
	StageLostKeys = stageLostKeys
	StagePeriod   = stagePeriod
	TakeoverDelay = takeoverDelay
)

var (
	IsDirectUpgrade = isDirectUpgrade
	FindLackingRows = findLackingRows
)

func ReadHead(task *eventloop.Task, transactions *txn.Client) (Head, error) {
	return (&repairer{Options: Options{Loop: transactions.GetLoop(), Transactions: transactions}, task: task}).readHead()
}
