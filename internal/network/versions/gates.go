package versions

// This file has one gate for each frame, operation, status or stored field that a binary of version Oldest cannot decode.
// The code that originates it passes the gate to Tracker.Require or Tracker.IsActive. Declare each gate as
//
//	// Name covers ...
//	const Name Version = 6
//
// with the literal number, because Latest rises. Delete a gate and its fallback when Oldest reaches it.

// RefusableReads covers mvcc.MarkRefusable and mvcc.StatusOverloaded.
const RefusableReads Version = 6

// SourceIDs covers the source ID of an imported transfer, in its record and in the details of its entries.
const SourceIDs Version = 6

// AttemptFence covers the fence of a range recovery: its write, its field of a range's state, and the writes with a fencing token.
const AttemptFence Version = 6

// ReplayStage covers the write of a range recovery's replay that names the stage of the range.
const ReplayStage Version = 6

// ReplacedCellVersions covers the prewrite of a cell that keeps the commit timestamp of the version that it replaces, and that row.
const ReplacedCellVersions Version = 6

// OutcomeCopies covers protocol.FrameOutcomeCopy.
const OutcomeCopies Version = 6

// BatchedLeafReads covers mvcc.AppendReadLeaves.
const BatchedLeafReads Version = 6

// ColocatedGateways covers placement.Process.Node, and thereby the hot set's LeaderCount, which placement stores only for such gateways.
const ColocatedGateways Version = 6

// LeaderSuccessors covers multiraft.Sites.Successors. Voters that ignored it would campaign in another order, and split the vote.
const LeaderSuccessors Version = 6
