package protocol

import (
	"encoding/json"
	"errors"
	"fmt"
	"time"
)

// AdminAction selects what an AdminRequest does.
type AdminAction string

// Admin actions. Those that change a range take one step toward the requested state and answer at
// once; the caller repeats the request until the response has IsDone.
const (
	// ActionDescribe only returns the status of the range.
	ActionDescribe AdminAction = "describe"
	// ActionDescribeSites also returns AppliedIndex and TwoSiteIndex.
	ActionDescribeSites AdminAction = "describe_sites"
	// ActionFindSizeSplitKey returns the valid split key nearest to the middle of the stored bytes,
	// and ActionFindLoadSplitKey that nearest to the middle of recent operations. The response has
	// no SplitKey if there is none.
	ActionFindSizeSplitKey AdminAction = "find_size_split_key"
	ActionFindLoadSplitKey AdminAction = "find_load_split_key"
	// ActionSplit makes Key the start key of a range. It fails if Key is not a valid split key.
	ActionSplit AdminAction = "split"
	// ActionTransferLeader makes the voter on Targets[0] the leader.
	ActionTransferLeader AdminAction = "transfer_leader"
	// ActionSetReplicas makes Targets the voters and removes every other member: it adds learners,
	// waits until they have caught up, swaps roles in a joint configuration, and removes learners.
	ActionSetReplicas AdminAction = "set_replicas"
	// ActionChecksum hashes every replica at one log index. It answers once all live ones have.
	ActionChecksum AdminAction = "checksum"
	// ActionSetRecovery advances an incomplete range with Epoch to Recovery.
	ActionSetRecovery AdminAction = "set_recovery"
)

// AdminRequest is a KindAdmin operation for the range that contains Key.
type AdminRequest struct {
	Action  AdminAction `json:"action"`
	Key     []byte      `json:"key"`
	Targets []Location  `json:"targets,omitempty"`
	// Generation is the descriptor generation that the caller saw last. ActionSetReplicas takes no
	// step under any other generation, so a delayed copy of a request cannot undo a later change.
	Generation uint64 `json:"generation,omitempty"`

	Epoch    uint64        `json:"epoch,omitempty"`
	Recovery RangeRecovery `json:"recovery,omitzero"`
}

// AdminResponse is the result of an AdminRequest.
type AdminResponse struct {
	IsDone    bool               `json:"is_done"`
	Error     string             `json:"error,omitempty"`
	Status    RangeStatus        `json:"status"`
	SplitKey  []byte             `json:"split_key,omitempty"`
	Checksums map[StoreID]string `json:"checksums,omitempty"`
	// AppliedIndex is that of the leader. Voters in two sites have synced the log up to TwoSiteIndex.
	AppliedIndex uint64 `json:"applied_index,omitempty"`
	TwoSiteIndex uint64 `json:"two_site_index,omitempty"`
}

// RangeStatus is one replica's view of its range.
type RangeStatus struct {
	Route
	IsLeader bool `json:"is_leader"`
	// OperationCount counts the operations executed since the replica was opened or split.
	OperationCount uint64 `json:"operation_count"`
	// UnhealthyReplicas lists, on the leader, members that are down, far behind or need a snapshot.
	UnhealthyReplicas []ReplicaID `json:"unhealthy_replicas,omitempty"`
	// SizeBytes estimates the stored size. Only admin responses set it.
	SizeBytes uint64 `json:"size_bytes,omitempty"`
}

// ErrAdminRefused wraps the Error of an AdminResponse.
var ErrAdminRefused = errors.New("range refused the command")

// SendAdmin sends request once and calls done with the decoded response.
func SendAdmin(sender Sender, deadline time.Duration, request AdminRequest, done func(AdminResponse, error)) {
	SendJSON(sender, KindAdmin, deadline, request.Key, request, func(response AdminResponse, err error) {
		if err == nil && response.Error != "" {
			err = fmt.Errorf("%w: %s", ErrAdminRefused, response.Error)
		}
		done(response, err)
	})
}

// SendJSON sends an operation whose encoding and result are JSON.
func SendJSON[T any](sender Sender, kind Kind, deadline time.Duration, key []byte, request any, done func(T, error)) {
	sender.Send(kind, deadline, &EncodedOperation{Key: key, Payload: EncodeJSON(request), Done: func(result []byte, err error) {
		var response T
		if err == nil {
			err = json.Unmarshal(result, &response)
		}
		done(response, err)
	}})
}

// EncodeJSON returns the JSON encoding of value. It panics if the type of value has none.
func EncodeJSON(value any) []byte {
	encoded, err := json.Marshal(value)
	if err != nil {
		panic(fmt.Sprintf("encode %T as JSON: %v", value, err))
	}
	return encoded
}
