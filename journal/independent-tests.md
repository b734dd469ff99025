# The independent tests of 0.2.0 and of its fixes
