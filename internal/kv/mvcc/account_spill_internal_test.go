package mvcc

func (m *Machine) CountUnnumberedInMemory(key []byte) int {
	if found := m.FindLockedAccount(key); found != nil {
		return found.countUnnumbered()
	}
	return 0
}

func (m *Machine) DropAccountLocks() { m.table.(*accountTable).dropLocks() }
