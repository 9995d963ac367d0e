orbitwarp_add_module(plan orbitwarp_orbit nanoflann::nanoflann ${CMAKE_DL_LIBS})
