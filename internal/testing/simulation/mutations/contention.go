package main

// These bugs are in what follows a rejected prewrite.
func init() {
	mutations = append(mutations, []mutation{
		{
			"inexact_refusal", "internal/kv/txn", "",
			"if a.findRefusingRow() != nil && e.isReasonFinal() {",
			"if a.findRefusingRow() == nil && a.transaction.Put == nil { rows[0].reason = ReasonBelowMinimum }\nif a.findRefusingRow() != nil {",
		},
		{
			"contention_wait_refuses_any_debit", "internal/kv/txn", "",
			"case answer.status == mvcc.StatusInsufficient && !e.needsSnapshot && !e.mayBeOutOfOrder:",
			"case answer.err == nil && row.isDebit():",
		},
		{
			"contention_reservation_refuses", "internal/kv/mvcc", "",
			"case magnitude <= highest:",
			"case addSaturating(magnitude, f.reservedSum) <= highest:",
		},
		{
			"contention_reservation_admits", "internal/kv/mvcc", "",
			"case status == StatusOK:",
			"case status == StatusOK || status == StatusContended && content.priority != 0:",
		},
		{
			"contention_retry_removes_any_lock", "internal/kv/mvcc", "",
			"earlier := t.findSecondaryLock(target.key, content.priority);",
			"earlier := target.locks.oldest;",
		},
		{
			"contention_orphan_reservation", "internal/kv/txn", "gateway_crash",
			"dropReservation(r.sender, now+r.policy.RetryInterval, orphan.Key, orphan.StartTimestamp)",
			"",
		},
	}...)
}

// progressMutations cost only time, which no check of a history sees. The simulated cluster of package txn
// counts the round trips and attempts that expose them.
var progressMutations = []mutation{
	{
		"contention_rejection_reserves_nothing", "internal/kv/mvcc", "",
		"(content.priority != 0 || found.isCovered(content.amount))",
		"false",
	},
	{
		"contention_release_reserves_nothing", "internal/kv/txn", "",
		"!a.isRefusalProven && s.isDebit()",
		"false",
	},
	{
		"contention_yields_to_younger", "internal/kv/mvcc", "",
		"found.addReservations(target.reservations, content.getFirstTimestamp())",
		"found.addReservations(target.reservations, maxTimestamp)",
	},
	{
		"contention_retry_loses_priority", "internal/kv/txn", "",
		"a.transaction.priority = a.getReservationTimestamp()",
		"",
	},
	{
		"contention_waits_with_locks", "internal/kv/txn", "",
		"a.state <= stateRefusing && (row == a.getEvidenceRow() || row == a.getCellRow())",
		"a.state <= stateRefusing",
	},
	{
		"contention_retries_without_waiting", "internal/kv/mvcc", "",
		"(isBehindBarrier || w.amount > 0 || hasReservation && found.isCovered(w.amount))",
		"isBehindBarrier && hasReservation && false",
	},
	{
		"contention_refusal_keeps_reservations", "internal/kv/txn", "",
		"row := &a.secondaries[index]; row.mayBeReserved {",
		"row := &a.secondaries[index]; false {",
	},
	{
		"contention_refusal_precedes_cause", "internal/kv/txn", "",
		"a.discardTimestamp() //",
		"//",
	},
	{
		"contention_credits_never_wait", "internal/kv/mvcc", "",
		"case amount > 0 && (claimed-",
		"case false && (claimed-",
	},
	{
		"contention_reservations_never_expire", "internal/kv/mvcc", "",
		" || isReservation && age >= policy.ReservationAgeLimit",
		"",
	},
}
