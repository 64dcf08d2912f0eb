package mvcc

// AccountCorruptions maps a part of a violation's message to a change of memory that causes it.
var AccountCorruptions = map[string]func(*account){
	"wraps around":     func(a *account) { a.debitSum-- },
	"can go below":     func(a *account) { a.minimum = 90 },
	"credit_sum=1 ":    func(a *account) { a.creditSum++ },
	"numbered_balance": func(a *account) { a.head.balance++ },
	"cannot follow":    func(a *account) { a.entries[0].CommitTimestamp = a.head.commitTimestamp },
}

func (m *Machine) FindLockedAccount(key []byte) *account {
	return m.table.(*accountTable).accounts.findObject(hashKey(key), key)
}
