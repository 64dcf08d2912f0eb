package main

const sealerDirectory = "internal/domain/sealer"

func init() {
	mutations = append(mutations, []mutation{
		{
			"sealer_overlap_drops_carried_records", sealerDirectory, "",
			"previous.head, s.carried, result)",
			"previous.head, nil, result)",
		},
		{
			"sealer_overlap_skips_unread_intervals", sealerDirectory, "",
			"&backgroundAppend{bound: result.bound}",
			"&backgroundAppend{bound: result.maxTimestamp}",
		},
	}...)
}
