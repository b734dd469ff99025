module lockstep/hostile

go 1.19
